"""Node processes on many machines, placed and watched through Ray. Only this package needs the extra."""
