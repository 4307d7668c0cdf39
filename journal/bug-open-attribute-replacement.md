# Replacing a large attribute of an open staged file gave `E2BIG`

Seen once by an independent test of the mount, by a model that wrote none of the code.

**Cause.** The writer added the sizes of the stored attributes and of all pending changes, so a replaced value of 20 kB counted twice.

**Fix.** It combines the changes by name, and checks the size of the result.

**Test.** `test_large_attribute_of_an_open_file_can_be_replaced`.
