# Tokens that are asked for at once pass the limit of 100

Found by a model tester.

## How it showed

A viewer ran 140 `varve token` at once. In two runs, 102 and 115 were granted and listed. One after another, exactly 100 are.

## Cause

By reading: `record_token` in node/access/credential_list.cc counts the tokens in the node's mirror of etcd, and then writes the new one with no condition on that count.

## Fix

After writing a token, the node counts the holder's in etcd, in the order in which etcd got them. One beyond the hundredth is deleted and refused. A lock on one node would not have covered the others.

Each new token costs one listing of the credentials. The test is `Tokens.ThatAreAskedForAtOnceKeepToTheLimit`.
