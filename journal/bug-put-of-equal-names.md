# `put` of two files with one name kept one and reported two

Found by a further independent test of the clients, by a model that wrote none of the code. In a staging dataset the second replaced the first.

**Cause.** The destinations of the arguments were not compared.

**Fix.** The second file is an error. Directories among the arguments are still merged.

**Tests.** `tests/regressions/test_put_of_equal_base_names_keeps_one_staged_file.py`.
