module slipstream

go 1.26.0
