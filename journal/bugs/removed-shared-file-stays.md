# A file that was a share by itself outlived its removal

**Found by** a separate review of the clients and connectors.

**How it showed.** A job that waited for it to go never ended.

**Cause.** It kept its attributes for the sake of an open handle, although none was left.

**Fix.** It keeps them only while it may be open. Otherwise the client stops with 125.

**Cost.** A job that so much as looks at such a file stops, as by `ls -l`.

**Test.** `tests/defects/connectors/removed-shared-file-stays`.
