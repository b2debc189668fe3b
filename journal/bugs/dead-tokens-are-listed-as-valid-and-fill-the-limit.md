# Tokens that ended with their certificate are listed as valid, and fill the limit

Found by a model tester.

## How it showed

A person made 100 tokens for a year, and their certificate expired. The nodes then rightly answered 401 to the one that was tried. But `credentials list` showed each as expiring "in 365d". The name was enrolled again, and `varve token` exited with 1: "bob has 100 tokens: let some expire". It showed in three runs of three. After a revocation instead, none is listed as valid, and a new one is granted.

## Cause

By reading: in node/access/credential_list.cc only `check_token` asks `has_live_maker`. `list` and the count in `record_token` do not.

## Fix

All three ask. Such a token is listed with its certificate's expiry. It costs nothing.

The test is `Tokens.ThatEndedWithTheirCertificateAreListedSoAndDoNotCount`.
