# Four replicas die at once, among them the first leader of SmartBFT. The load and the models are those of four-disrupt.yaml.
name: four-killed
seed: 551
duration: 20s
load: {rate: 50, amendment_fraction: 0}
models:
  defaults: {latency: {min: 500ms, median: 500ms, p99: 500ms, max: 500ms}}
events:
  - {at: 4s, kill: [0, 3, 6, 9]}
