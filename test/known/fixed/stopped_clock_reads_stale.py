"""A read sees every commit that was acknowledged before it, although its proxy's host was paused and its clock with it.

Steps: pause the host of the primary and of one proxy. After the failover, write through the other proxy. The host resumes with the clock
where it had stopped, and before the other nodes are heard. Read through its proxy. With CONTROL=1 the clock has kept running.
Expected: the read has the row, or is refused.
Before: the proxy took its lease for live, and the former primary answered without the row.

Only that proxy's clock is set back. Go reads the time from the vDSO, so a preloaded library names a copy of itself as the vDSO.
The copy is mapped from its file, in which the case can then write how far behind the clock is.
It needs root and nftables, and works in a network namespace of its own.
"""

import os
import signal
import struct
import subprocess
import time

from lib import HOLDFAST, Hosts, Wire, background, case, failed, isolate, lose_packets, need, need_program, query, send_signal, wait_for, within

LIBRARY = r"""
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct state { char mark[8]; long long behind; };
static const struct state state __attribute__((section(".rodata"))) = {"behind:"};

/* The copy is shared by the proxy's processes and is not relocated, so it can call nothing in libc. */
static int real(long clock, struct timespec *now) {
#ifdef __x86_64__
    long result = SYS_clock_gettime;
    __asm__ volatile("syscall" : "+a"(result) : "D"(clock), "S"(now) : "rcx", "r11", "memory");
#else
    register long result __asm__("x0") = clock, to __asm__("x1") = (long)now, number __asm__("x8") = SYS_clock_gettime;
    __asm__ volatile("svc 0" : "+r"(result) : "r"(to), "r"(number) : "memory");
#endif
    return result;
}

int __vdso_clock_gettime(clockid_t clock, struct timespec *now) {
    const volatile struct state *s = &state;
    int result = real(clock, now);
    long long nanoseconds = now->tv_sec * 1000000000LL + now->tv_nsec - (clock == CLOCK_MONOTONIC ? s->behind : 0);
    now->tv_sec = nanoseconds / 1000000000, now->tv_nsec = nanoseconds % 1000000000;
    return result;
}
int __kernel_clock_gettime(clockid_t, struct timespec *) __attribute__((alias("__vdso_clock_gettime")));

__attribute__((constructor)) static void stand_in(int argc, char **argv, char **environment) {
    int file = open(getenv("LD_PRELOAD"), O_RDWR);
    char *copy = mmap(0, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED, file, 0);
    while (*environment++) {}
    for (Elf64_auxv_t *entry = (Elf64_auxv_t *)environment; entry->a_type != AT_NULL; entry++)
        if (entry->a_type == AT_SYSINFO_EHDR) entry->a_un.a_val = (uintptr_t)copy;
}
"""
READ = "SELECT count(*) FROM t WHERE NOT pg_is_in_recovery()"  # on the primary


def start_proxy(db, number, **environment):
    with (db.root / f"proxy-{number}.log").open("w") as log:
        subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf" / f"{db.proxies[number]['name']}.toml"],
                         env={**os.environ, **environment}, stdout=log, stderr=log)
    db.cleanup.callback(lambda: [send_signal(each, db.proxy_pids(number)) for each in (signal.SIGSTOP, signal.SIGKILL)])
    wait_for(lambda: not failed(db.once("SELECT pg_current_xact_id()", proxy=number)), "a proxy did not start")
    return db.proxy_pids(number)


def steps(db):
    library, versions = db.root / "clock.so", db.root / "clock.map"
    versions.write_text("LINUX_2.6 { __vdso_clock_gettime; }; LINUX_2.6.39 { __kernel_clock_gettime; };")  # x86-64 and arm64
    subprocess.run(["cc", "-shared", "-fPIC", "-fno-stack-protector", f"-Wl,--version-script={versions}", "-o", library, "-xc", "-"],
                   input=LIBRARY, text=True, check=True)
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.healthy, "the cluster did not start again")
    proxy = start_proxy(db, 0, LD_PRELOAD=str(library))
    start_proxy(db, 1)
    wait_for(db.could_switch_over, "no standby can be promoted")
    reader, primary, others = db.connect(), db.primary(), [hosts.agents[node].pid for node in db.standbys()]
    agent, *server = hosts.pids(primary)
    for _ in range(20):
        reader.execute(READ)

    send_signal(signal.SIGSTOP, proxy)
    paused = time.monotonic_ns()
    send_signal(signal.SIGSTOP, [agent, *server])
    lose_packets(proxy, others)  # the kernel would keep them for a paused process, but not for a paused host
    need(within(30, lambda: not failed(db.once("INSERT INTO t VALUES (1)", proxy=1))), "there was no failover")
    send_signal(signal.SIGSTOP, others)
    send_signal(signal.SIGCONT, server)
    wire = Wire(reader)
    wire.send(query(READ))
    answer = background(wire.reply)
    if not os.environ.get("CONTROL"):
        with library.open("r+b") as file:
            file.seek(file.read().index(b"behind:\0") + 8)
            file.write(struct.pack("q", time.monotonic_ns() - paused))
    send_signal(signal.SIGCONT, proxy)
    within(3, answer.done)
    send_signal(signal.SIGCONT, [agent, *others])
    assert answer.result() != "0", "a read lacks a row whose commit had been acknowledged"


isolate("--net")
case(steps, before=lambda: need_program(["cc", "--version"], "a C compiler"))
