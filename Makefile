# `make run` and `make test` do all their own set-up. They need Python 3.11 or later.
PYTHON ?= python3
VENV ?= .venv
# Times real time, for `make run`: two cores keep up, and there is time to look round the console.
SPEED ?= 8
# Forming the mesh takes a quarter of a core-second for each node. With so many, results show within two minutes.
NODES ?= $(shell cores=$$(nproc) && echo $$((cores < 5 ? 200 * cores : 900)))
BIN := $(VENV)/bin
RUNNABLE := $(VENV)/.runnable
INSTALLED := $(VENV)/.installed
INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable
REPORT := build/tests.xml

.PHONY: run compiled test test-all pytest durations lint format constraints

run: $(RUNNABLE)
	@mkdir -p runs
	@demo=$$(mktemp -d runs/demo-$$(date +%Y%m%d-%H%M%S)-XXX) && \
	$(BIN)/meshjoin scenario new $$demo/scenario --preset demo --nodes $(NODES) && \
	$(BIN)/meshjoin run $$demo/scenario --out $$demo/run --speed $(SPEED) --keep-serving

# Makes `simulate` and `swarm` faster, until the source next changes. It needs a C compiler.
compiled: $(INSTALLED)
	$(BIN)/meshjoin compile

# Lint, types, import rules, the quick tests and a run with real processes.
test: $(INSTALLED)
	@$(MAKE) --no-print-directory --jobs=2 lint pytest CHOSEN='not slow'

# Also the slow tests. The large saved trials need 16 cores, and are skipped with fewer.
test-all: $(INSTALLED) $(VENV)/apart/pandas
	@$(MAKE) --no-print-directory --jobs=2 lint pytest

# Only for the test of data frames. Arrow and DuckDB would load it in every process that could find it.
$(VENV)/apart/pandas: | $(INSTALLED)
	$(BIN)/pip install --quiet --no-deps --target $(VENV)/apart pandas

# Tests start thousands of interpreters. Where those may not write bytecode, each would compile the package.
pytest: $(INSTALLED)
	@$(BIN)/python -m compileall -q src tests/support
	$(BIN)/pytest -n auto -m '$(CHOSEN)' --junitxml=$(REPORT)

# Notes how long the tests of the last run took, which decides what counts as slow.
durations: $(INSTALLED)
	$(BIN)/python -m tests.support.durations $(REPORT)

lint: $(INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: $(INSTALLED)
	$(BIN)/ruff check --fix
	$(BIN)/ruff format

# Pins whatever is installed now.
constraints: $(INSTALLED)
	$(BIN)/pip freeze --exclude-editable > constraints.txt

# Only the product, without the tools for tests and clusters.
$(RUNNABLE): pyproject.toml constraints.txt
	$(PYTHON) -m venv $(VENV)
	$(INSTALL) .
	touch $@

$(INSTALLED): pyproject.toml constraints.txt
	$(PYTHON) -m venv $(VENV)
	$(INSTALL) '.[dev,cluster]'
	touch $(RUNNABLE) $@
