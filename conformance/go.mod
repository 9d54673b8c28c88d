module github.com/lorvane/quorate/conformance

go 1.26.0
