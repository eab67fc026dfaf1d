package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

func (s *stage) moves() {
	for i := range *moves {
		began, regions := time.Now(), s.status().Regions
		out, err := s.holdfast(regions.Home, "switchover", "--region", regions.Far)
		took := time.Since(began).Round(time.Millisecond)
		s.heal()
		time.Sleep(3 * time.Second)
		s.report(fmt.Sprintf("move %d took %s (%s; error %v)", i+1, took, out, err), began)
	}
}

// logged counts a text in the logs of all nodes.
func (s *stage) logged(text string) (n int) {
	for _, node := range s.Info().Nodes {
		log, err := os.ReadFile(s.LogPath(node.Name))
		check(err)
		n += strings.Count(string(log), text)
	}
	return n
}

// cutMoves strikes as soon as each step of a move has been logged, and mends that after 4 s.
func (s *stage) cutMoves() {
	for _, step := range []string{"moving the home", "beginning a switchover", "no longer the primary", "claimed epoch", "wins epoch", "opened epoch"} {
		for _, blow := range []string{"cut the link", "kill the old primary", "kill the new primary"} {
			began, before, seen := time.Now(), s.status(), s.logged(step)
			said := make(chan string)
			go func() {
				out, _ := s.holdfast(before.Regions.Home, "switchover", "--region", before.Regions.Far) // it says what is wrong
				said <- out
			}()
			for s.logged(step) == seen {
				if time.Sleep(2 * time.Millisecond); time.Since(began) > time.Minute {
					check(errors.New("no agent has logged " + step))
				}
			}
			victim := map[string]string{"kill the old primary": before.Primary, "kill the new primary": members[before.Regions.Far][0]}[blow]
			if s.link.cut.Store(victim == ""); victim != "" {
				check(errors.Join(s.Hold(victim), s.Kill(victim)))
			}
			time.Sleep(4 * time.Second)
			if s.link.cut.Store(false); victim != "" {
				check(s.Release(victim))
			}
			out := <-said
			s.heal()
			s.report(fmt.Sprintf("%s at %q: %d primary, moved %t after %s (%s)", blow, step, s.primaries(),
				s.status().Regions.Home == before.Regions.Far, time.Since(began).Round(time.Second), out), began)
		}
	}
}

// primaries counts the servers that are not standbys.
func (s *stage) primaries() (n int) {
	for _, node := range s.Info().Nodes {
		if _, err := os.Stat(node.DataDir + "/standby.signal"); err != nil {
			n++
		}
	}
	return n
}
