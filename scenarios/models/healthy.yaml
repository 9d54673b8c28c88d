# Lorvane's peak rate with the default settings. A larger --rate gives a steadier p99.
name: healthy
seed: 31
duration: 180s
