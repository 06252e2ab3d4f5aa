"""The world around the programs: radio, batteries, flash, sensors and faults, and two drivers of it."""
