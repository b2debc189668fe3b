# A plan that fills passes its test, and is refused, if the site was lost in a gap

Found by a model tester. 0.4.0 recovers here: the refusal of a `latest` that lacks saved writes brought this in.

## How it showed

One volume of a group was being copied again, inside a gap, and the other shipped a write. The site was then lost.
`varve recover plan.toml --test` passed, on that very bucket. After `adopt`, the real run exited with 1, "no splitter serves", and started no application.
Only `protect.log` said why: "`latest` is held back at ..., and lacks what data saved until ...". A record of the copy is enough for that, with no write by an application.
It also showed when the site was lost in the midst of a `--from g@good --fill`.

## Cause

`fill_from_latest` in `src/cli/recover.cc` gives the splitter `--from GROUP/VOLUME@latest --fill`, which `require_saved_writes` in `src/node/history/origins.cc` refuses.
`check_ready` makes no such check, in a test or before a real run. A plan with a standby names the position, and so takes the same moment unasked.

## Fix

If a volume has records after `latest` that lie in a gap or a rollback, `recover` names the position. Those records will be in no point, so nothing is gained by refusing.

## Test

`test_a_plan_fills_its_disks_after_a_loss_in_a_gap`.
