# Figures of version 6

The runs use [the method of version 5](version-5-figures.md#the-final-build).
