# Caches of proven pages

These replace [mirrors](mirrors.md).
