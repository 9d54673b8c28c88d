# The peak rate with the setting for speed.
name: fast
seed: 31
duration: 180s
models: {settings: {hedging: fast}}
