# A revoked node is renewed while no node answers

**Found by** a model, by reading its own [fix](renewal-gives-a-viewer-a-nodes-rights.md). **State:** open.

## How it showed

A revoked node's config is renewed while the cluster is down. That only warns, and gives it working keys.

## Cause

Nodes' configs must be renewable after all of them have expired, and only the cluster knows the revocations.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/access/revoked-node-is-renewed-while-no-node-answers.py` is expected to fail.
