# `rclone move` onto a link deleted a file that had several other links

**Found by:** an independent test of the clients, by a model that wrote none of the code.

**Symptom:** files of 4 MB had seven links each in the source. A move onto a link to the source deleted up to 10 of 60.

**Cause:** a file keeps four [aliases](bug-rclone-move-onto-link.md). The source's links displaced the destination's, and were then deleted.

**Fix:** in format 5, a file with four aliases refuses rclone's first deletion after each comparison, whether or not they resolve. The next attempt compares the destination again. A higher limit was rejected, because any limit can be exceeded.

**Cost:** one more attempt for such a file.

**Test:** `tests/regressions/test_rclone_move_deletes_file_with_many_links.py`.
