# DeleteObjects of `a&#0;b` deleted `a`

**Found by:** an independent test, by a model that wrote none of the code.

**Cause:** pugixml decodes the reference to NUL, which ends its strings.

**Fix:** a reference to 0, to a surrogate or above U+10FFFF is 400 `MalformedXML`. The same search found three more ways to name another key: a number that overflows, an element inside the key or a second `<Key>`, which are refused too, and spaces beside a CDATA section, which are now kept.

**Cost:** such a reference is refused inside a CDATA section or a comment too.

**Test:** `src/s3/xml_test.cpp`.
