"""Answers the requests that ../shop.go describes, one a line."""
import sys


def microseconds(time):
    return int(time.replace(microsecond=0).timestamp()) * 1_000_000 + time.microsecond


def serve(failure, *handlers):
    by_name = {handler.__name__: handler for handler in handlers}
    for line in sys.stdin:
        name, *arguments = line.split()
        try:
            print("ok", *by_name[name](*arguments), flush=True)
        except failure as error:
            print("error", repr(str(error)), flush=True)
