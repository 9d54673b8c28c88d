# The peak rate with one call for each first ballot.
name: unhedged
seed: 31
duration: 180s
models: {settings: {hedging: off}}
