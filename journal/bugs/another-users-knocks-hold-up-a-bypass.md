# Another user's connections held up a bypass

Found by a model tester.

## How it showed

`nobody` connected 100 times to the splitter's socket. Root's `varve bypass` then timed out, and the write still waited.

## Cause

A refusal was an error of the loop that accepts, which rested for a second after each.

## Fix

`LocalLink::accept` closes other users' connections and goes on. It yields after every 64, since the volumes share its thread. A caller that finds the queue full waits for a place, for up to 10 s.

## What else was considered

A socket in the state directory would keep other users out altogether, but a successor must find the door of the release before.

## Test and cost

`Door.PassesOverOtherUsers`. The case's bypass now takes 2 s.

A user who connects without pause still takes some of the splitter's time.
