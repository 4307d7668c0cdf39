# `put` of two files with one name kept one and reported two

Found by a further independent test of the clients, by a model that wrote none of the code. In a staging dataset the second replaced the first.

**Cause.** The destinations of the arguments were not compared.

**Fix.** The second file is an error. The first fix compared only the arguments, and a later independent test lost a file inside two merged directories. The uploader now compares every file and link if there are several sources, which costs about 400 bytes of memory for each. That change at first refused identical files too, which a third test showed to be a regression; they are now compared and skipped.

**Tests.** `tests/regressions/test_put_of_equal_base_names_keeps_one_staged_file.py`, `test_put_of_merged_directories_keeps_one_staged_file.py`, `test_put_of_merged_directories_refuses_identical_files.py`.
