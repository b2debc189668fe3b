# A download outlives its revocation

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

An operator was revoked after the first megabyte of an image, and received the other 95.

## Cause

The token was checked once for each request, and a download is one request that may last for days.

## Fix

The token is checked again before a piece is sent, if the last check is a second old. Watching the list and closing the socket would be quicker, but the web server is an ordinary client of the cluster, and a check covers expiry and the token's maker too.

## Tests

`test_a_download_ends_with_its_token`.

## Cost

One call a second for each download. The holder still gets what the sockets have buffered, and up to a second more.
