# A key without a read grant could confirm guesses of a file

Known from reading the code, and confirmed by an independent test by a model that wrote none of it: `ConfirmFileRange` identified one of 100 guesses.

**Cause.** The comparison needed only the write grant. The checksum in a lookup or in a mutation's result, and the text of a refused close, answered the same question.

**Fix.** Without a read grant, only the key that stored a file may compare it or see its checksum. The inode has that key in format 3; for older files the first segment's key counts.

**Cost.** Another key without a read grant cannot repeat an upload, nor can the same key after an older file has been compacted or restored.

**The other ways.** [An audit of all request fields](request-audit.md), by a model, found these, which are closed too:

| Way | Now |
|---|---|
| The checksum of a staged file, in lookups and results | Concealed for every key without a read grant |
| Opening a staged file, then reading the checksum of the next version or of a refused close; relocating it | Needs a read grant, unless the open truncates. The client library already needed one |
| A truncating open of a staged file of more than 256 rows takes several steps. A version or a second open between two steps returned the checksum of remaining rows | Both are refused until the truncation is complete, whatever the grants: a mutation can name a readable path with the draft of another |
| A close with a guessed checksum over a lost or just-deleted file | Only for the key that stored that file |
| A second mutation with the request id of an earlier one got the stored, unconcealed outcome | The state machine conceals it before it is stored |
| The list of deleted files, for a delete grant; North's answer for a name that it lacks | Concealed |
| The digests that an S3 uploader sent, which are extended attributes | Attributes with the prefix `user.s3.` are concealed with the checksum |

The rules in the state machine need format 4. A file's size stays visible to any grant.

**Tests.** `tests/regressions/test_write_only_key_tests_guesses_of_file.py`; `src/metadata/service/client_claims_test.cpp`. North's answer and the relocation have no test.
