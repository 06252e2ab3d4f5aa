# `make run` and `make test` do all their own set-up. They need Python 3.11 or later.
PYTHON ?= python3
VENV ?= .venv
# Times real time, for `make run`: two cores keep up, and there is time to look round the console.
SPEED ?= 8
# Forming the mesh takes a quarter of a core-second for each node. With so many, results show within two minutes.
NODES ?= $(shell cores=$$(nproc) && echo $$((cores < 5 ? 200 * cores : 900)))
BIN := $(VENV)/bin
INSTALLED := $(VENV)/.installed

.PHONY: run test test-slow lint format constraints

run: $(INSTALLED)
	@mkdir -p runs
	@demo=$$(mktemp -d runs/demo-$$(date +%Y%m%d-%H%M%S)-XXX) && \
	$(BIN)/meshjoin scenario new $$demo/scenario --preset demo --nodes $(NODES) && \
	ln -sfn ../$$demo/run runs/demo && \
	$(BIN)/meshjoin run $$demo/scenario --out $$demo/run --speed $(SPEED) --keep-serving

# Some of every kind of test. With `test-slow`, each test runs exactly once: see docs/testing.md.
test: lint
	$(BIN)/pytest -n auto --dist worksteal -m 'not slow' --durations 10

# Tests are dealt out one at a time, so that the longest start first and on different cores.
test-slow: $(INSTALLED)
	$(BIN)/pytest -n auto --dist load --maxschedchunk 1 -m slow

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

$(INSTALLED): pyproject.toml constraints.txt
	$(PYTHON) -m venv $(VENV)
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[dev,cluster]'
	touch $@
