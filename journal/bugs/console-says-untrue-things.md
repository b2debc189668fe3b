# The console says three untrue things

**Found by** a model tester, in a browser. **State:** open.

## How it showed

A token of 9,000 characters is pasted into the console's login. The console says that the node does not answer, though it does.

## Cause

`ui.js` takes any failed request for a silent node, and `app.js` any 401 for an expiry or a revocation. The reduction, once 7775 to 1, is not traced.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/console-says-untrue-things.py` is the case of the first, and is expected to fail.
