# clang-tidy within the CI budget

**Problem.** clang-tidy 14 matches every check against all included library headers, and only then
discards those findings. The cost is therefore per translation unit, and there are 250.

**Choice.** `scripts/lint` configures a unity build and checks its 35 files. Names in anonymous
namespaces must then be unique within a target.

**Profile** of `src/cluster` (9 files, with nlohmann-json and OpenSSL), on a loaded machine: 27 s of
user CPU, of which 18 s were in checks. Eight checks took 30% of those 18 s and were removed, because
they concern style or constructs that this code does not use, or overlap with GCC's warnings:
`stringview-nullptr`, `container-size-empty`, `suspicious-string-compare`, `assert-side-effect`,
`suspicious-semicolon`, `undelegated-constructor`, `redundant-control-flow` and
`multiple-statement-macro`. The two most expensive stay: `use-after-move` (10%) and
`identifier-naming` (9%).

`modernize-use-nullptr` was removed because version 14 reports every defaulted `operator<=>`.
