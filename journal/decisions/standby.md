# A standby
