# A proxy's page with status 200 was taken for a stored object

Found by a model tester of the clients.

## How it showed

For four seconds a proxy before the store answered every request with a "back soon" page and status 200. The nodes counted their uploads as done, committed them and freed the journals. All was green, and a pinned bookmark was lost.

## Cause

Any 2xx without an error document was a success. Listings, batch deletes and copies parse their answers, so they noticed. Nothing else did: a read took the page for the object, a renewal for a lock, and the question for the lock rule for "no lock".

## The fix

Each call now says what the store's own answer looks like, and any other is an outage.

| Call | Its answer |
| --- | --- |
| An upload | Is empty, and has an ETag |
| A single delete, a renewal, making the bucket | Is empty |
| A read | Has an ETag or a time of change, and is not `text/html`. A web server gives its static pages both headers |
| The lock rule | Is that document, or a listing |

Comparing the ETag with an MD5 would prove more. But it is no MD5 under several kinds of server-side encryption, and it would cost a second hash of every upload. Refusing every text type was no option either:
tools that copy a bucket guess a type from the key, and `packs/ID.1` looks like a manual page.

## Test and cost

`S3QuirksTest.APageFromAProxyIsAnOutageWhateverItsStatus`. It costs no request. A store that sends no ETag for an upload no longer works. S3's specification has that header.
