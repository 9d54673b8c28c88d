# capacity.yaml on 8 committees, for 104 machines: quorate init --committees 8 --hosts ...
name: eight-committees
seed: 19
duration: 40s
committees: 8
load: {rate: 2000, max_in_flight: 50000}
